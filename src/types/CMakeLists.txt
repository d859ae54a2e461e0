kintsugi_library(types kintsugi_common third_party::sqlite third_party::gmp third_party::icu
                 third_party::re2 third_party::stemmer OpenSSL::Crypto crypt m ${CMAKE_DL_LIBS})
