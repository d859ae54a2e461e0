kintsugi_library(common third_party::abseil OpenSSL::Crypto Threads::Threads)
target_compile_definitions(kintsugi_common PUBLIC FMT_HEADER_ONLY SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)
