#include "cli/command_line.h"

int main(int argument_count, char** arguments) {
  return kintsugi::cli::RunCommandLine(argument_count, arguments);
}
