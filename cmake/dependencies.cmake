# Third-party libraries. Debian's libpq cannot be linked statically, and must share its OpenSSL.
find_library(libpq_path libpq.so REQUIRED)
find_library(libssl_path libssl.so REQUIRED)
find_library(libcrypto_path libcrypto.so REQUIRED)
set(OPENSSL_SSL_LIBRARY ${libssl_path})
set(OPENSSL_CRYPTO_LIBRARY ${libcrypto_path})
find_package(OpenSSL REQUIRED)

# For the others, static archives are preferred, so that the binary can be copied to a
# machine that has none of them.
set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
set(Protobuf_USE_STATIC_LIBS ON)

find_package(Threads REQUIRED)
find_package(Protobuf REQUIRED)
find_package(GTest REQUIRED)

# Defines the target third_party::<name> from the libraries that follow the name.
function(kintsugi_import name)
  add_library(third_party::${name} INTERFACE IMPORTED GLOBAL)
  foreach(library ${ARGN})
    find_library(${library}_path ${library} REQUIRED)
    target_link_libraries(third_party::${name} INTERFACE ${${library}_path})
  endforeach()
endfunction()

kintsugi_import(gmp mpfr gmpxx gmp)
kintsugi_import(icu icuuc icudata)
kintsugi_import(lz4 lz4)
kintsugi_import(pg_query pg_query)
kintsugi_import(re2 re2)
kintsugi_import(sqlite sqlite3)
kintsugi_import(stemmer stemmer)
kintsugi_import(uring uring)
kintsugi_import(zstd zstd)

file(GLOB abseil_archives /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libabsl_*.a)
list(JOIN abseil_archives "," abseil_archives)
add_library(third_party::abseil INTERFACE IMPORTED GLOBAL)
target_link_libraries(third_party::abseil INTERFACE "$<LINK_GROUP:RESCAN,${abseil_archives}>")
