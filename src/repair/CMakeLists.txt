kintsugi_library(repair kintsugi_shard third_party::lz4)
