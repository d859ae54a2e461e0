# The tests compile this program themselves. The target gives clang-tidy its flags and dependencies.
add_library(packet_router OBJECT packet_router.cc)
