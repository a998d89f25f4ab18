#include "wire/frame_packing.hpp"

#include <algorithm>
#include <boost/mp11/function.hpp>
#include <tuple>

namespace wabp {
namespace {

template <class Tagged, class Visitor>
void for_each_varying_field(Tagged& tagged, Visitor visit_field) {
  for_each_encoded_field(tagged.record, [&]<class Field>(Field& field) {
    if constexpr (!std::is_same_v<const Field, const TerminalId> &&
                  !boost::mp11::mp_similar<Field, EncodedCheckpoints<TerminalRecord>>::value) {
      visit_field(field);
    }
  });
  visit_field(tagged.tags);
}

auto tie_steady_fields(const TaggedRecord& tagged) {
  const TerminalRecord& record = tagged.record;
  return std::make_tuple(record.terminal, std::cref(record.checkpoints), record.line_voltages.has_value(),
                         record.has_bus_mismatch, record.end, record.omitted_breakers);
}

}  // namespace

[[gnu::flatten]] void read_continuation(Decoder& decoder, Frame& frame) {
  frame.tick += 1ms;
  for (TaggedRecord& tagged : frame.records) {
    tagged.record.voltages = {};
    for_each_varying_field(tagged, [&](auto& field) { decoder.read(field); });
  }
}

bool FramePacker::is_continuation(const Frame& frame) const {
  return !is_empty() && frame.tick == last_frame_.tick + 1ms && frame.epoch == last_frame_.epoch &&
         frame.part_index == last_frame_.part_index &&
         std::ranges::equal(as_span(frame.records), as_span(last_frame_.records), std::equal_to{}, tie_steady_fields,
                            tie_steady_fields);
}

[[gnu::flatten]] bool FramePacker::append_frame(const Frame& frame) {
  Encoder encoder({payload_.data() + size_, payload_.size() - size_});
  const bool continues_last_frame = is_continuation(frame);
  if (continues_last_frame) {
    encoder.write(kContinuationTypeCode);
    for (const TaggedRecord& tagged : frame.records) {
      for_each_varying_field(tagged, [&](const auto& field) { encoder.write(field); });
    }
  } else {
    encoder.write_with_type_code(frame);
  }
  if (!encoder.is_valid()) {
    return false;
  }
  size_ += encoder.get_size();
  if (continues_last_frame) {
    last_frame_.tick = frame.tick;
  } else {
    last_frame_ = frame;
  }
  return true;
}

}  // namespace wabp
