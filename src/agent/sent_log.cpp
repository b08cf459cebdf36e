#include "agent/sent_log.h"

#include <utility>

#include "base/bytes.h"

namespace lastin::agent {

SentLog::SentLog(RedoLog& redo) : redo_(redo) {
  const std::string bytes = redo.contents();
  for (ByteReader in(bytes); !in.done();) {
    state_ = in.text();
    forget_sealed(in.zigzag());
    for (std::size_t left = in.count(); left > 0; --left)
      pieces_.push_back({in.zigzag(), std::string(in.text())});
  }
}

void SentLog::forget_sealed(Nanos sealed_ns) {
  while (!pieces_.empty() && pieces_.front().sent_ns <= sealed_ns) pieces_.pop_front();
}

void SentLog::write(std::string state, std::span<const std::string> pieces, Nanos now_ns,
                    Nanos sealed_ns) {
  state_ = std::move(state);
  forget_sealed(sealed_ns);
  for (const std::string& piece : pieces) pieces_.push_back({now_ns, piece});
  const auto with_latest = [&](std::size_t count) {
    ByteWriter out;
    out.text(state_);
    out.zigzag(sealed_ns);
    out.varint(count);
    for (std::size_t i = pieces_.size() - count; i < pieces_.size(); ++i) {
      out.zigzag(pieces_[i].sent_ns);
      out.text(pieces_[i].bytes);
    }
    return out.str();
  };
  redo_.write(with_latest(pieces.size()), [&] { return with_latest(pieces_.size()); });
}

}  // namespace lastin::agent
