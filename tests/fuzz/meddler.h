// Stands between nodes as a holder of the key: takes their datagrams apart, damages some messages
// and headers, and frames the result so that the channels underneath still deliver it.
#pragma once

#include <map>
#include <random>
#include <string>
#include <vector>

#include "net/datagram.h"
#include "record/message.h"
#include "record/record.h"

namespace lastin {

class Meddler {
 public:
  // Only messages of type `target` are damaged, each with the chance `odds`. Without a target,
  // datagrams are.
  Meddler(std::uint64_t seed, std::optional<MessageType> target, double odds)
      : random_(seed), target_(target), odds_(odds) {}

  // What to deliver, in this order and without loss, instead of `bytes`.
  std::vector<std::string> pass(std::string_view bytes);
  // For bytes that are no datagram: a damaged copy, in which parts of earlier ones may turn up.
  std::string spoil(std::string_view bytes);
  // From now on, each damaged message is one that cannot decode.
  void only_garble() { only_garble_ = true; }
  // And only those whose second byte is this.
  void only_topic(std::uint8_t topic) { topic_ = static_cast<char>(topic); }
  // From now on it drops a message that it has made of another type.
  void keep_types() { keep_types_ = true; }
  [[nodiscard]] std::size_t damaged() const { return damaged_; }
  // Whether it has ever made a message of another type than the target.
  [[nodiscard]] bool changed_a_type() const { return changed_a_type_; }

 private:
  struct Stream {
    Inflow in;
    std::uint64_t forwarded = 0;
  };

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  bool strikes();
  std::uint64_t awkward_number();
  void damage(std::string& bytes);
  void scramble(Datagram& datagram);
  std::vector<std::string> meddle(std::string_view message);

  std::mt19937_64 random_;
  std::optional<MessageType> target_;
  double odds_;
  std::optional<char> topic_;
  bool only_garble_ = false;
  bool keep_types_ = false;
  bool changed_a_type_ = false;
  std::map<std::tuple<NodeId, NodeId, std::size_t>, Stream> streams_;
  std::vector<std::string> seen_;
  std::size_t damaged_ = 0;
};

}  // namespace lastin
