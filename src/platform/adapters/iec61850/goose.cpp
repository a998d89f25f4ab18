#include "platform/adapters/iec61850/goose.hpp"

#include <boost/container_hash/hash.hpp>

namespace wabp {
namespace {

namespace tag {
enum : std::uint8_t {
  goose_pdu = 0x61,
  gocb_ref = 0x80,
  time_allowed_to_live,
  dat_set,
  go_id,
  t,
  st_num,
  sq_num,
  simulation,
  conf_rev,
  nds_com,
  num_dat_set_entries,
  all_data = 0xAB
};
}  // namespace tag

constexpr std::uint8_t kConstructedBit = 0x20;

/// A UtcTime is 32 bits of seconds, 24 bits of fraction and a quality byte.
using UtcFraction = std::chrono::duration<std::int64_t, std::ratio<1, 1 << 24>>;
constexpr std::uint64_t kClockFailureBit = 0x40;
constexpr std::uint64_t kClockNotSynchronizedBit = 0x20;
/// The accuracy is the number of significant bits of the fraction: 10 for 1 ms, and 31 if it is unspecified.
constexpr std::uint64_t kSynchronizedQuality = 10;
constexpr std::uint64_t kUnsynchronizedQuality = kClockNotSynchronizedBit | 31U;

Timestamp from_utc_time(std::uint64_t bits) {
  return Timestamp{std::chrono::seconds(bits >> 32U) +
                   std::chrono::ceil<Duration>(UtcFraction(bits >> 8U & 0xFFFFFFU))};
}

std::uint64_t to_utc_time(Timestamp time, bool is_synchronized) {
  const std::uint64_t seconds = time.time_since_epoch() / 1s;
  const std::uint64_t fraction = std::chrono::floor<UtcFraction>(time.time_since_epoch() % 1s).count();
  return seconds << 32U | fraction << 8U | (is_synchronized ? kSynchronizedQuality : kUnsynchronizedQuality);
}

bool read_optional_flag(BerReader& reader, std::uint8_t flag_tag) {
  return reader.has_next(flag_tag) && reader.read_unsigned<std::uint8_t>(flag_tag) != 0;
}

/// Returns nullopt if an element is malformed.
std::optional<std::size_t> count_elements(ByteSpan bytes) {
  BerReader reader(bytes);
  std::size_t count = 0;
  for (; !reader.is_at_end(); ++count) {
    reader.read_element();
  }
  return reader.is_valid() ? std::optional(count) : std::nullopt;
}

bool is_constructed(const BerElement& element) { return (element.tag & kConstructedBit) != 0; }

/// Returns the next element of `pdu.all_data` in depth-first order: a structure or array precedes its members.
BerElement read_nested_element(const GoosePdu& pdu, BerReader& reader) {
  const BerElement element = reader.read_element();
  if (!reader.is_valid()) {
    return {};
  }
  if (is_constructed(element)) {
    // The members of a structure are followed directly by the elements after it.
    reader = BerReader(pdu.all_data.subspan(element.content.data() - pdu.all_data.data()));
  }
  return element;
}

}  // namespace

std::optional<GoosePdu> decode_goose(ByteSpan apdu) {
  BerReader reader(BerReader(apdu).read_content(tag::goose_pdu));
  std::uint64_t utc_time = 0;
  const GoosePdu pdu{.gocb_ref = reader.read_string(tag::gocb_ref),
                     .time_allowed_to_live_ms = reader.read_unsigned<std::uint32_t>(tag::time_allowed_to_live),
                     .dat_set = reader.read_string(tag::dat_set),
                     .go_id = reader.has_next(tag::go_id) ? reader.read_string(tag::go_id) : "",
                     .t = from_utc_time(utc_time = reader.read_unsigned<std::uint64_t>(tag::t)),
                     .st_num = reader.read_unsigned<std::uint32_t>(tag::st_num),
                     .sq_num = reader.read_unsigned<std::uint32_t>(tag::sq_num),
                     .simulation = read_optional_flag(reader, tag::simulation),
                     .conf_rev = reader.read_unsigned<std::uint32_t>(tag::conf_rev),
                     .nds_com = read_optional_flag(reader, tag::nds_com),
                     .num_dat_set_entries = reader.read_unsigned<std::uint32_t>(tag::num_dat_set_entries),
                     .all_data = reader.read_content(tag::all_data),
                     .is_clock_synchronized = (utc_time & (kClockFailureBit | kClockNotSynchronizedBit)) == 0};
  if (!reader.is_valid() || count_elements(pdu.all_data) != pdu.num_dat_set_entries) {
    return std::nullopt;
  }
  return pdu;
}

FrameBuffer encode_goose(const GoosePdu& pdu) {
  FrameBuffer content;
  append_string(content, tag::gocb_ref, pdu.gocb_ref);
  append_unsigned(content, tag::time_allowed_to_live, pdu.time_allowed_to_live_ms);
  append_string(content, tag::dat_set, pdu.dat_set);
  if (!pdu.go_id.empty()) {
    append_string(content, tag::go_id, pdu.go_id);
  }
  append_element(content, tag::t, to_big_endian(to_utc_time(pdu.t, pdu.is_clock_synchronized)));
  append_unsigned(content, tag::st_num, pdu.st_num);
  append_unsigned(content, tag::sq_num, pdu.sq_num);
  append_unsigned(content, tag::simulation, pdu.simulation);
  append_unsigned(content, tag::conf_rev, pdu.conf_rev);
  append_unsigned(content, tag::nds_com, pdu.nds_com);
  append_unsigned(content, tag::num_dat_set_entries, pdu.num_dat_set_entries);
  append_element(content, tag::all_data, pdu.all_data);
  FrameBuffer apdu;
  append_element(apdu, tag::goose_pdu, as_span(content));
  return apdu;
}

BerElement get_goose_entry(const GoosePdu& pdu, std::size_t index) {
  for (BerReader reader(pdu.all_data); !reader.is_at_end();) {
    if (const BerElement element = read_nested_element(pdu, reader); !is_constructed(element) && index-- == 0) {
      return element;
    }
  }
  return {};
}

std::size_t compute_layout_digest(const GoosePdu& pdu) {
  std::size_t digest = boost::hash_value(std::pair(pdu.conf_rev, pdu.dat_set));
  for (BerReader reader(pdu.all_data); !reader.is_at_end();) {
    const BerElement element = read_nested_element(pdu, reader);
    boost::hash_combine(digest, element.tag);
    // Other lengths depend on the values. A double-point position and a quality differ only in theirs.
    if (is_constructed(element)) {
      boost::hash_combine(digest, count_elements(element.content).value_or(0));
    } else if (element.tag == kBitStringDataTag) {
      boost::hash_combine(digest, element.content.size());
    }
  }
  return digest;
}

}  // namespace wabp
