#include <gtest/gtest.h>

#include "metadata/state_machine.h"

namespace kintsugi::metadata {
namespace {

TEST(UnknownCommandDeathTest, StopsTheNode) {
  CommandBatch batch;
  Command::GetReflection()->MutableUnknownFields(batch.add_commands())->AddVarint(9999, 1);
  EXPECT_DEATH(StateMachine().Apply(1, batch), "command of a later version");
}

}  // namespace
}  // namespace kintsugi::metadata
