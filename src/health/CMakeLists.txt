kintsugi_library(health kintsugi_io)
