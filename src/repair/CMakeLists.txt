kintsugi_library(repair kintsugi_replication third_party::lz4)
