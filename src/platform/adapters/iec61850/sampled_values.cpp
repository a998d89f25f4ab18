#include "platform/adapters/iec61850/sampled_values.hpp"

namespace wabp {
namespace {

namespace sv_tag {
enum : std::uint8_t { sav_pdu = 0x60, no_asdu = 0x80, security = 0x81, seq_asdu = 0xA2, asdu = 0x30 };
enum : std::uint8_t { sv_id = 0x80, dat_set, smp_cnt, conf_rev, refr_tm, smp_synch, smp_rate, seq_data };
}  // namespace sv_tag

void skip_optional(BerReader& reader, std::uint8_t element_tag) {
  if (reader.has_next(element_tag)) {
    reader.read_element();
  }
}

/// Ignores smpMod, gmIdentity and later extensions.
std::optional<SampledValuesAsdu> decode_asdu(ByteSpan content) {
  BerReader reader(content);
  SampledValuesAsdu asdu;
  asdu.sv_id = reader.read_string(sv_tag::sv_id);
  skip_optional(reader, sv_tag::dat_set);
  asdu.smp_cnt = reader.read_unsigned<std::uint16_t>(sv_tag::smp_cnt);
  asdu.conf_rev = reader.read_unsigned<std::uint32_t>(sv_tag::conf_rev);
  skip_optional(reader, sv_tag::refr_tm);
  asdu.smp_synch = reader.has_next(sv_tag::smp_synch) ? reader.read_unsigned<std::uint8_t>(sv_tag::smp_synch) : 0;
  skip_optional(reader, sv_tag::smp_rate);
  asdu.seq_data = reader.read_content(sv_tag::seq_data);
  return reader.is_valid() ? std::optional(asdu) : std::nullopt;
}

}  // namespace

SampledValue SampledValuesAsdu::get_value(std::size_t index) const {
  const ByteSpan bytes = seq_data.subspan(index * sizeof(SampledValue));
  return {load_big_endian<std::int32_t>(bytes, 0), load_big_endian<std::uint32_t>(bytes, sizeof(std::int32_t))};
}

AsduList decode_sampled_values(ByteSpan apdu) {
  BerReader pdu(BerReader(apdu).read_content(sv_tag::sav_pdu));
  const auto asdu_count = pdu.read_unsigned<std::uint8_t>(sv_tag::no_asdu);
  skip_optional(pdu, sv_tag::security);
  BerReader sequence(pdu.read_content(sv_tag::seq_asdu));
  AsduList asdus;
  while (!sequence.is_at_end() && asdus.size() < AsduList::static_capacity) {
    const std::optional<SampledValuesAsdu> asdu = decode_asdu(sequence.read_content(sv_tag::asdu));
    if (!asdu) {
      return {};
    }
    asdus.push_back(*asdu);
  }
  return asdus.size() == asdu_count ? asdus : AsduList{};
}

void append_sampled_value(FrameBuffer& seq_data, SampledValue sample) {
  append_bytes(seq_data, to_big_endian(sample.value));
  append_bytes(seq_data, to_big_endian(sample.quality));
}

FrameBuffer encode_sampled_values(const AsduList& asdus) {
  FrameBuffer sequence;
  for (const SampledValuesAsdu& asdu : asdus) {
    FrameBuffer fields;
    append_string(fields, sv_tag::sv_id, asdu.sv_id);
    append_element(fields, sv_tag::smp_cnt, to_big_endian(asdu.smp_cnt));
    append_element(fields, sv_tag::conf_rev, to_big_endian(asdu.conf_rev));
    append_unsigned(fields, sv_tag::smp_synch, asdu.smp_synch);
    append_element(fields, sv_tag::seq_data, asdu.seq_data);
    append_element(sequence, sv_tag::asdu, as_span(fields));
  }
  FrameBuffer content;
  append_unsigned(content, sv_tag::no_asdu, asdus.size());
  append_element(content, sv_tag::seq_asdu, as_span(sequence));
  FrameBuffer apdu;
  append_element(apdu, sv_tag::sav_pdu, as_span(content));
  return apdu;
}

}  // namespace wabp
