cmake_minimum_required(VERSION 3.25)
project(kintsugi VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -gz -DNDEBUG")
# A thin archive refers to its object files instead of holding a second copy.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qc --thin <TARGET> <LINK_FLAGS> <OBJECTS>")
set(KINTSUGI_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
add_link_options(-fuse-ld=mold)
if(KINTSUGI_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${KINTSUGI_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # Clang 14 cannot compile coroutines with the function check of -fsanitize=undefined.
  add_compile_options($<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)
  # Relocations of the sanitizers' tables would be a large part of each executable.
  add_link_options(-fsanitize=${KINTSUGI_SANITIZERS} -no-pie)
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Globbing makes CMake run again when a directory is added.
file(GLOB library_projects CONFIGURE_DEPENDS src/*/CMakeLists.txt)
# A directory may depend only on directories that precede it in this list.
foreach(directory common io rpc health types catalog sql pgwire storage consensus metadata replication
                  shard repair backup subscription coordinator worker cli)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${directory}/CMakeLists.txt)
    add_subdirectory(src/${directory})
  endif()
endforeach()

file(GLOB test_projects CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
foreach(test_project ${test_projects})
  cmake_path(GET test_project PARENT_PATH test_directory)
  add_subdirectory(${test_directory})
endforeach()
