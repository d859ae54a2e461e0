#include "worker/scheduler.h"

#include <gmock/gmock.h>

#include <vector>

#include "simulator/io/network.h"
#include "simulator/io/process.h"
#include "simulator/io/scheduler.h"

namespace kintsugi::worker {
namespace {

class SchedulerTest : public testing::Test {
 protected:
  // Returns the delay of the one tick that a request causes, in whole milliseconds.
  int64_t MeasureTickDelayMs(int64_t shared_wake_delay_ms) {
    const int64_t start_time_us = process_.loop().GetMonotonicTimeUs();
    tick_times_us_.clear();
    scheduler_.AlignNextTick(start_time_us + shared_wake_delay_ms * kMicrosecondsPerMillisecond);
    scheduler_.RequestTicks();
    simulation_.RunFor(kMicrosecondsPerSecond);
    EXPECT_THAT(tick_times_us_, testing::SizeIs(1));
    return (tick_times_us_.at(0) - start_time_us) / kMicrosecondsPerMillisecond;
  }

  simulator::Scheduler simulation_{1};
  simulator::Network network_{&simulation_};
  simulator::Process process_{&simulation_, &network_, "worker", 1};
  std::vector<int64_t> tick_times_us_;
  Scheduler scheduler_{process_.loop(),
                       {.on_flush = [] {},
                        .on_tick =
                            [this] {
                              tick_times_us_.push_back(process_.loop().GetMonotonicTimeUs());
                              return false;
                            }}};
};

TEST_F(SchedulerTest, TickSharesAnEarlierWakeUp) { EXPECT_EQ(MeasureTickDelayMs(4), 4); }

TEST_F(SchedulerTest, TickIgnoresAPastOrLaterWakeUp) {
  EXPECT_EQ(MeasureTickDelayMs(-4), 10);
  EXPECT_EQ(MeasureTickDelayMs(40), 10);
}

TEST_F(SchedulerTest, TicksStaySpacedOutWhileSyncsAreSlow) {
  scheduler_.AdaptTickInterval(400 * kMicrosecondsPerMillisecond);
  EXPECT_EQ(MeasureTickDelayMs(4), 50);
}

}  // namespace
}  // namespace kintsugi::worker
