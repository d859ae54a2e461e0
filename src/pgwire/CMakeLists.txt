kintsugi_library(pgwire kintsugi_types kintsugi_common OpenSSL::Crypto third_party::icu
                 third_party::abseil)
