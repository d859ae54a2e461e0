kintsugi_library(replication kintsugi_storage third_party::zstd)
