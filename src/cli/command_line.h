#pragma once

namespace kintsugi::cli {

// Parses the arguments, runs the command and returns the process's exit code.
int RunCommandLine(int argument_count, char** arguments);

}  // namespace kintsugi::cli
