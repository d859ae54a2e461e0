kintsugi_library(storage kintsugi_io kintsugi_rpc kintsugi_types third_party::sqlite
                 third_party::abseil)
