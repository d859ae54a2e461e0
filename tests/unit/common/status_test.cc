#include "common/status.h"

#include <gtest/gtest.h>

#include <memory>
#include <optional>

namespace kintsugi {
namespace {

struct FromNullopt {
  FromNullopt(std::nullopt_t /*none*/) : is_constructed(true) {}
  bool is_constructed;
};

TEST(ResultTest, ConstructsItsValueFromNullopt) {
  alignas(Result<FromNullopt>) char storage[sizeof(Result<FromNullopt>)] = {};
  const auto* result = new (storage) Result<FromNullopt>(std::nullopt);
  EXPECT_TRUE((*result)->is_constructed);
  std::destroy_at(result);
}

}  // namespace
}  // namespace kintsugi
