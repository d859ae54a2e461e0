kintsugi_library(io kintsugi_common OpenSSL::SSL third_party::uring)
