#include "agent/links/transfer_survey.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace lastin::agent {
namespace {

constexpr std::size_t kMostNeighbourHosts = 8;
constexpr std::size_t kDistantHosts = 4;
constexpr std::size_t kRanksSampled = 4;
constexpr std::size_t kRanksTried = 16;
constexpr std::size_t kRunsEachWay = 4;

auto writing(const auto& body) {
  return [&body](ByteWriter& out) { encode(body, out); };
}

}  // namespace

// The peers' hosts and those beyond them show whose fault it is, and distant ones what is usual.
std::vector<NodeId> TransferSurvey::hosts_to_ask(const NearEnd& subject) const {
  std::vector<NodeId> agents;
  const auto add = [&](NodeId agent) {
    if (agent != placement_.self() && std::ranges::count(agents, agent) == 0)
      agents.push_back(agent);
  };
  const std::uint32_t ranks = placement_.ranks();
  for (const std::uint32_t hops : {1U, 2U}) {
    for (const AwaitedMessage& message : subject.messages) {
      const std::uint32_t distance = raw(message.peer) + ranks - raw(message.waiter);
      if (agents.size() < kMostNeighbourHosts)
        add(placement_.agent_of(NodeId{(raw(message.waiter) + hops * distance) % ranks}));
    }
  }
  const std::vector<NodeId>& all = world_.agents;
  const auto own =
      static_cast<std::size_t>(std::ranges::lower_bound(all, placement_.self()) - all.begin());
  for (std::size_t i = 1; i <= kDistantHosts; ++i)
    add(all[(own + i * all.size() / (kDistantHosts + 1)) % all.size()]);
  return agents;
}

void TransferSurvey::gather(const NearEnd& subject, std::uint16_t lane, std::uint64_t site,
                            Done done) {
  struct Gathering {
    LinkEvidence evidence;
    std::size_t unanswered = 0;
    Done done;
  };
  const NodeId waiter = subject.messages.front().waiter;
  const SeriesQuestion question{site, subject.from(), subject.to()};
  const std::vector<NodeId> agents = hosts_to_ask(subject);
  const auto all =
      std::make_shared<Gathering>(Gathering{{waiter}, agents.size() + 1, std::move(done)});
  const auto take = [all](NodeId agent, SeriesAnswer&& answer) {
    all->evidence.hosts[agent] = std::move(answer);
    if (--all->unanswered > 0) return;
    all->done(std::move(all->evidence));
  };

  Rank& rank = ranks_.find(waiter);
  std::vector<Sampled> own;
  sample_lane(question, rank, rank.lanes()[lane], own);
  answer(question, std::move(own), [this, all, take, question, waiter](SeriesAnswer&& found) {
    for (const TransferSeries& series : found.series) {
      const auto run = std::ranges::find(series.runs, question.to, &Transfer::to);
      if (series.rank == waiter && run != series.runs.end()) all->evidence.subject = *run;
    }
    take(placement_.self(), std::move(found));
  });
  for (const NodeId agent : agents) {
    requests_.send(agent, LinkRequests::Kind::series, writing(question),
                   [this, take, agent](ByteReader& in, Nanos /*round_trip_ns*/) {
                     take(agent, decode_series_answer(in, placement_));
                   });
  }
}

// False if the lane made no such call with another host.
bool TransferSurvey::sample_lane(const SeriesQuestion& question, Rank& rank,
                                 const LaneHistory& lane, std::vector<Sampled>& samples) {
  if (!lane.wrote_since(question.from - kSecond)) return false;
  const MessageLog log(rank, lane, clock_);
  const std::uint64_t now = log.position_at(question.from - 1);
  for (const bool earlier : {false, true}) {
    std::vector<NearEnd> calls =
        log.calls_around(question.site, earlier ? log.long_before(now) : now, kRunsEachWay);
    std::erase_if(calls, [&](const NearEnd& call) {
      return std::ranges::all_of(call.messages, [&](const AwaitedMessage& message) {
        return placement_.is_local(message.peer);
      });
    });
    if (calls.empty()) return earlier;
    samples.push_back({earlier, std::move(calls)});
  }
  return true;
}

// `samples` may have one rank's already. `done` may be called at once.
void TransferSurvey::answer(const SeriesQuestion& question, std::vector<Sampled> samples,
                            std::function<void(SeriesAnswer&&)> done) {
  // A host's first and last ranks are the likeliest to have peers on others.
  std::deque<Rank>& ranks = ranks_.all();
  const NodeId given = samples.empty() ? NodeId{kMaxNodes} : samples[0].calls[0].messages[0].waiter;
  for (std::size_t i = 0, found = 0;
       i < std::min(ranks.size(), kRanksTried) && found < kRanksSampled; ++i) {
    Rank& rank = ranks[i % 2 == 0 ? i / 2 : ranks.size() - 1 - i / 2];
    const auto sample = [&](const LaneHistory& lane) {
      return sample_lane(question, rank, lane, samples);
    };
    if (rank.id() == given || std::ranges::any_of(rank.lanes(), sample)) ++found;
  }
  std::uint64_t largest_bytes = 0;
  for (Rank& rank : ranks) {
    for (const LaneHistory& lane : rank.lanes()) {
      largest_bytes =
          std::max(largest_bytes, MessageLog(rank, lane, clock_)
                                      .largest_bytes(question.from - (question.to - question.from),
                                                     question.to, placement_));
    }
  }

  struct Joining {
    std::vector<Sampled> samples;
    std::function<void(SeriesAnswer&&)> done;
    FarEnds ends;  // Of all their messages, in order.
    std::size_t unanswered = 1;
  };
  const auto all = std::make_shared<Joining>(Joining{std::move(samples), std::move(done)});
  const auto on_ends = [this, all, largest_bytes] {
    if (--all->unanswered > 0) return;
    SeriesAnswer answer{.largest_bytes = largest_bytes};
    std::span ends(all->ends);
    for (const auto& [earlier, calls] : all->samples) {
      answer.series.push_back({calls.front().messages.front().waiter, earlier});
      for (const NearEnd& call : calls) {
        if (auto run = join_ends(call, ends.first(call.messages.size()), placement_))
          answer.series.back().runs.push_back(*std::move(run));
        ends = ends.subspan(call.messages.size());
      }
    }
    all->done(std::move(answer));
  };

  std::map<NodeId, std::pair<std::vector<AwaitedMessage>, std::vector<std::size_t>>> by_agent;
  for (const Sampled& sample : all->samples) {
    for (const NearEnd& call : sample.calls) {
      for (const AwaitedMessage& message : call.messages) {
        const bool local = placement_.is_local(message.peer);
        all->ends.push_back(local ? far_end(message) : std::nullopt);
        if (local) continue;
        auto& [messages, places] = by_agent[placement_.agent_of(message.peer)];
        messages.push_back(message);
        places.push_back(all->ends.size() - 1);
      }
    }
  }
  all->unanswered += by_agent.size();
  for (auto& [agent, asked] : by_agent) {
    requests_.send(
        agent, LinkRequests::Kind::far_ends, writing(asked.first),
        [all, on_ends, places = std::move(asked.second)](ByteReader& in, Nanos /*round_trip_ns*/) {
          const FarEnds ends = decode_far_ends(in);
          if (ends.size() != places.size()) throw Malformed("an answer lacks some messages");
          for (std::size_t i = 0; i < ends.size(); ++i) all->ends[places[i]] = ends[i];
          on_ends();
        });
  }
  on_ends();
}

std::optional<FarEnd> TransferSurvey::far_end(const AwaitedMessage& message) {
  const Nanos error_ns = placement_.is_local(message.waiter)
                             ? 0
                             : message.error_ns + clock_.error_ns(clock_.ticks_at(message.to));
  Rank& rank = ranks_.find(message.peer);
  std::optional<FarEnd> latest;
  for (const LaneHistory& lane : rank.lanes()) {
    const std::optional<FarEnd> end = MessageLog(rank, lane, clock_).far_end(message, error_ns);
    if (end && (!latest || end->posted > latest->posted)) latest = end;
  }
  return latest;
}

void TransferSurvey::on_request(const LinkRequests::Request& request, ByteReader& in) {
  const auto reply = [this, request](const auto& body) { requests_.reply(request, writing(body)); };
  const auto read_until = [&](RunTime time) {
    if (clock_.horizon() < time + clock_.error_ns(clock_.horizon_ticks())) ranks_.refresh();
  };
  if (request.kind == LinkRequests::Kind::series) {
    const SeriesQuestion question = decode_series_question(in);
    read_until(question.to);
    return answer(question, {}, reply);
  }
  const std::vector<AwaitedMessage> messages = decode_awaited_messages(in, placement_);
  if (!messages.empty()) read_until(std::ranges::max(messages, {}, &AwaitedMessage::to).to);
  FarEnds ends;
  for (const AwaitedMessage& message : messages) ends.push_back(far_end(message));
  reply(ends);
}

}  // namespace lastin::agent
