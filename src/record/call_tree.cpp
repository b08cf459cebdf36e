#include "record/call_tree.h"

#include "base/bytes.h"

namespace lastin {
namespace {

// 160 return addresses, each of which may stand for several inlined calls.
constexpr std::uint32_t kDeepestStack = 2'048;

// Gives the wanted items their new numbers, and returns how many they are. Item 0 stays 0.
std::uint32_t renumber_wanted(std::vector<std::uint32_t>& wanted) {
  std::uint32_t count = 0;
  wanted[0] = 0;
  for (std::uint32_t& one : wanted) one = one != 0 ? ++count : 0;
  return count;
}

}  // namespace

std::string encode_call_tree(const CallTree& tree) {
  std::vector<std::uint32_t> frames(tree.frames.size() + 1);
  std::vector<std::uint32_t> names(tree.names.size() + 1);
  for (const CallTree::Op& op : tree.ops) {
    for (const CallTree::Site site : {op.from, op.to, op.region})
      frames.at(site.frame) = names.at(site.region) = 1;
  }
  for (std::size_t i = tree.frames.size(); i > 0; --i) {
    if (frames[i] != 0)
      frames.at(tree.frames[i - 1].caller) = names.at(tree.frames[i - 1].name) = 1;
  }
  ByteWriter out;
  out.zigzag(tree.from_ns);
  out.zigzag(tree.to_ns);
  out.varint(renumber_wanted(names));
  for (std::size_t i = 1; i < names.size(); ++i) {
    if (names[i] != 0) out.text(tree.names[i - 1]);
  }
  out.varint(renumber_wanted(frames));
  for (std::size_t i = 1; i < frames.size(); ++i) {
    if (frames[i] == 0) continue;
    out.varint(frames[tree.frames[i - 1].caller]);
    out.varint(names[tree.frames[i - 1].name]);
    out.varint(tree.frames[i - 1].place);
  }
  out.varint(tree.ops.size());
  for (const CallTree::Op& op : tree.ops) {
    for (const std::uint64_t hash : {op.key, op.work_label, op.call_label}) out.fixed(hash);
    for (const CallTree::Site site : {op.from, op.to, op.region}) {
      out.varint(frames[site.frame]);
      out.varint(names[site.region]);
    }
  }
  for (const CallTree::Use& use : tree.uses) {
    out.fixed(use.key);
    out.varint(use.runs);
    out.zigzag(use.work_ns);
  }
  return out.str();
}

CallTree decode_call_tree(std::string_view piece) {
  ByteReader in(piece);
  CallTree tree{in.span_ns(), in.span_ns()};
  const auto number = [&](std::size_t most) {
    return static_cast<std::uint32_t>(in.at_most(most));
  };
  for (std::size_t left = in.count(); left > 0; --left) tree.names.emplace_back(in.text());
  std::vector<std::uint32_t> depths{0};
  for (std::size_t left = in.count(); left > 0; --left) {
    const CallTree::Frame frame{number(tree.frames.size()), number(tree.names.size()), in.varint()};
    depths.push_back(depths[frame.caller] + 1);
    if (frame.name == 0 || depths.back() > kDeepestStack) throw Malformed("a frame makes no sense");
    tree.frames.push_back(frame);
  }
  const auto hash = [&] { return in.fixed<std::uint64_t>(); };
  const auto site = [&] {
    return CallTree::Site{number(tree.frames.size()), number(tree.names.size())};
  };
  for (std::size_t left = in.count(); left > 0; --left)
    tree.ops.push_back({hash(), hash(), hash(), site(), site(), site()});
  while (!in.done()) tree.uses.push_back({hash(), in.varint(), in.span_ns()});
  return tree;
}

std::uint32_t CallTreeBuilder::name(std::string_view text) {
  const auto [known, added] = names_.try_emplace(std::string(text), names_.size() + 1);
  if (added) tree.names.emplace_back(text);
  return known->second;
}

std::uint32_t CallTreeBuilder::frame(const CallTree::Frame& frame) {
  const auto [known, added] = frames_.try_emplace(frame, frames_.size() + 1);
  if (added) tree.frames.push_back(frame);
  return known->second;
}

}  // namespace lastin
