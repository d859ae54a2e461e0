add_executable(multiplexer multiplexer.cc)
target_link_libraries(multiplexer PRIVATE kintsugi_io)
