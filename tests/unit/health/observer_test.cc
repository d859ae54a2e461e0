#include "health/observer.h"

#include <gtest/gtest.h>

#include <random>

#include "health/datagram_codec.h"

namespace kintsugi::health {
namespace {

constexpr int64_t kIntervalUs = 10'000;
constexpr NodeId kObserverId = 1;
constexpr NodeId kSubjectId = 2;
constexpr NodeId kBystanderId = 3;

// Three nodes that observe each other. The conditions apply to the subject.
class ObserverTest : public testing::Test {
 protected:
  ObserverTest() {
    for (NodeId id = 1; id <= 3; ++id) {
      nodes_.try_emplace(id, kIntervalUs, 30 * kIntervalUs)
          .first->second.SetPeers({{id % 3 + 1, 1, "a"}, {(id + 1) % 3 + 1, 1, "b"}});
    }
  }

  void RunFor(int64_t duration_ms) {
    for (int64_t end_us = now_us_ + duration_ms * 1000; now_us_ < end_us;) {
      now_us_ += kIntervalUs;
      for (auto& [id, node] : nodes_) node.AdvanceClock(now_us_);
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_us_) {
        const auto entry = in_flight_.extract(in_flight_.begin());
        nodes_.at(entry.mapped().recipient_id()).HandleHeartbeat(entry.mapped(), entry.key());
      }
      for (auto& [id, node] : nodes_) {
        node.Tick(stalls_us_[id]);
        for (const NodeId peer_id : {id % 3 + 1, (id + 1) % 3 + 1}) SendHeartbeat(id, peer_id);
      }
    }
  }

  void SendHeartbeat(NodeId from, NodeId to) {
    const int64_t loss_period = from == kSubjectId ? output_loss_period_
                                : to == kSubjectId ? input_loss_period_
                                                   : 0;
    if (loss_period != 0 && now_us_ / kIntervalUs % loss_period == 0) return;
    if (random_() % 100 < general_loss_percent_) return;
    Datagram datagram;
    datagram.set_sender_id(from);
    datagram.set_sender_incarnation(1);
    datagram.set_recipient_id(to);
    datagram.set_sent_at_us(now_us_);
    *datagram.mutable_heartbeat() = nodes_.at(from).MakeHeartbeat(to);
    in_flight_.emplace(now_us_ + general_delay_us_ + (from == kSubjectId ? delay_us_ : 0),
                       datagram);
  }

  // Returns the symptom at the end of the silence.
  Symptom RunSilence(int64_t duration_ms) {
    RunFor(2000);
    output_loss_period_ = 1;
    RunFor(duration_ms);
    output_loss_period_ = 0;
    return GetSymptom();
  }

  Symptom GetSymptom() const { return nodes_.at(kObserverId).GetSymptom(kSubjectId); }

  std::map<NodeId, Observer> nodes_;
  std::multimap<int64_t, Datagram> in_flight_;
  int64_t now_us_ = 1'000'000;
  int64_t delay_us_ = 0;
  int64_t general_delay_us_ = 100;
  int64_t output_loss_period_ = 0;
  int64_t input_loss_period_ = 0;
  uint32_t general_loss_percent_ = 0;
  std::mt19937 random_{1};
  std::map<NodeId, int64_t> stalls_us_;
};

TEST_F(ObserverTest, FindsSilenceAfterFourIntervals) {
  EXPECT_EQ(RunSilence(40), SHORT_SILENCE);
  EXPECT_EQ(nodes_.at(kObserverId).GetSymptom(kBystanderId), HEALTHY);
  RunFor(60);
  EXPECT_EQ(GetSymptom(), HEALTHY);
}

TEST_F(ObserverTest, LearnsFromShortSilencesButNotFromOutages) {
  EXPECT_EQ(RunSilence(2000), SILENCE);
  EXPECT_EQ(RunSilence(40), SHORT_SILENCE);
  EXPECT_EQ(RunSilence(40), HEALTHY);
  EXPECT_EQ(RunSilence(100), SILENCE);
  RunFor(600'000);
  EXPECT_EQ(RunSilence(40), SHORT_SILENCE);
}

TEST_F(ObserverTest, FindsSilenceAlthoughItKeepsPausing) {
  RunFor(2000);
  output_loss_period_ = 1;
  for (int pause_count = 0; pause_count < 5; ++pause_count) {
    now_us_ += 5 * kIntervalUs;
    RunFor(20);
  }
  EXPECT_EQ(GetSymptom(), SILENCE);
  EXPECT_EQ(nodes_.at(kObserverId).GetSymptom(kBystanderId), HEALTHY);
}

TEST_F(ObserverTest, FindsALongSilenceSoonAfterAShortOneIfQueuesDelayAllLinks) {
  RunFor(2000);
  general_delay_us_ = 8000;
  EXPECT_EQ(RunSilence(140), SILENCE);
}

TEST_F(ObserverTest, SumsShortPauses) {
  RunFor(2000);
  for (int pause_count = 0; pause_count < 3; ++pause_count) {
    output_loss_period_ = 1;
    RunFor(40);
    output_loss_period_ = 0;
    RunFor(60);
  }
  EXPECT_EQ(GetSymptom(), NETWORK_DELAY);
}

TEST_F(ObserverTest, AcceptsLossThatItsOtherLinkHasToo) {
  general_loss_percent_ = 1;
  RunFor(20'000);
  int finding_count = 0;
  for (int tick_count = 0; tick_count < 10'000; ++tick_count) {
    RunFor(10);
    finding_count += GetSymptom() != HEALTHY;
  }
  EXPECT_LT(finding_count, 100);
}

TEST_F(ObserverTest, NeverReportsAPeerWhoseHeartbeatsWereAlwaysBlocked) {
  input_loss_period_ = 1;
  EXPECT_EQ(RunSilence(1000), HEALTHY);
}

TEST_F(ObserverTest, DiscountsItsOwnPause) {
  RunFor(2000);
  now_us_ += 500'000;
  for (int tick_count = 0; tick_count < 10; ++tick_count) {
    RunFor(10);
    EXPECT_EQ(GetSymptom(), HEALTHY);
  }
}

TEST_F(ObserverTest, ReportsAnAddedDelayForAsLongAsItLasts) {
  RunFor(2000);
  delay_us_ = 150'000;
  RunFor(40);
  for (int tick_count = 0; tick_count < 6000; ++tick_count) {
    ASSERT_NE(GetSymptom(), HEALTHY);
    RunFor(10);
  }
  delay_us_ = 0;
  RunFor(500);
  EXPECT_EQ(GetSymptom(), HEALTHY);
}

TEST_F(ObserverTest, AcceptsAPeerThatWasAlwaysDistant) {
  delay_us_ = 60'000;
  RunFor(5000);
  EXPECT_EQ(GetSymptom(), HEALTHY);
}

TEST_F(ObserverTest, FindsAPeerThatReceivesNothing) {
  RunFor(2000);
  input_loss_period_ = 1;
  RunFor(100);
  EXPECT_EQ(GetSymptom(), NETWORK_DELAY);
}

TEST_F(ObserverTest, FindsLossInEitherDirection) {
  for (int64_t* loss_period : {&input_loss_period_, &output_loss_period_}) {
    RunFor(5000);
    EXPECT_EQ(GetSymptom(), HEALTHY);
    *loss_period = 10;
    RunFor(230);
    EXPECT_EQ(GetSymptom(), PACKET_LOSS);
    *loss_period = 0;
  }
}

TEST_F(ObserverTest, ReportsAStallUnlessItStallsToo) {
  RunFor(2000);
  stalls_us_[kSubjectId] = stalls_us_[kObserverId] = 200'000;
  RunFor(2000);
  EXPECT_EQ(GetSymptom(), HEALTHY);
  stalls_us_[kObserverId] = 0;
  RunFor(2000);
  EXPECT_EQ(GetSymptom(), STALL);
}

TEST_F(ObserverTest, ToleratesAStallLikeItsOwnRecentOneAndNoLaterOne) {
  const auto run_stall = [this](NodeId node_id) {
    for (stalls_us_[node_id] = 0; stalls_us_[node_id] < 160'000;
         stalls_us_[node_id] += kIntervalUs) {
      RunFor(10);
    }
    const Symptom symptom = GetSymptom();
    stalls_us_[node_id] = 0;
    return symptom;
  };
  RunFor(2000);
  run_stall(kObserverId);
  RunFor(500);
  EXPECT_EQ(run_stall(kSubjectId), HEALTHY);
  RunFor(600'000);
  EXPECT_EQ(run_stall(kSubjectId), STALL);
}

TEST(DatagramCodecTest, ReusedHmacContextKeepsItsKey) {
  HmacContext context("key");
  for (const char* data : {"first", "", "third"}) {
    EXPECT_EQ(context.ComputeDigest(data), ComputeHmacSha256("key", data));
  }
}

TEST(DatagramCodecTest, RejectsAnotherSecretAndChangedBytes) {
  Datagram datagram;
  datagram.set_sender_id(7);
  DatagramCodec codec("secret");
  std::string bytes = codec.Encode(datagram);
  EXPECT_TRUE(codec.Decode(bytes, datagram));
  EXPECT_FALSE(DatagramCodec("other").Decode(bytes, datagram));
  bytes[1] ^= 1;
  EXPECT_FALSE(codec.Decode(bytes, datagram));
}

}  // namespace
}  // namespace kintsugi::health
