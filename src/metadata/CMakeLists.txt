kintsugi_library(metadata kintsugi_catalog kintsugi_consensus kintsugi_health kintsugi_rpc
                 kintsugi_storage kintsugi_types third_party::zstd)
