kintsugi_library(rpc kintsugi_io)
