kintsugi_library(types kintsugi_common third_party::sqlite third_party::gmp third_party::icu
                 third_party::re2 OpenSSL::Crypto m ${CMAKE_DL_LIBS})
