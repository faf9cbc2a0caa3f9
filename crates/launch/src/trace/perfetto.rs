//! The few messages of Perfetto's trace format that a timeline needs, with the format's own names and field numbers.
//!
//! A trace is a list of packets, so it can be written piece by piece, and two files joined end to end are one trace.
//! See <https://perfetto.dev/docs/reference/synthetic-track-event>.

use prost::Message;

/// The field of a `Trace` that holds its packets.
const PACKET_FIELD: u32 = 1;

#[derive(Message)]
struct TracePacket {
    #[prost(uint64, optional, tag = "8")]
    timestamp: Option<u64>,
    #[prost(uint32, tag = "10")]
    trusted_packet_sequence_id: u32,
    #[prost(message, optional, tag = "11")]
    track_event: Option<TrackEvent>,
    #[prost(message, optional, tag = "60")]
    track_descriptor: Option<TrackDescriptor>,
}

#[derive(Message)]
struct TrackDescriptor {
    #[prost(uint64, tag = "1")]
    uuid: u64,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(uint64, optional, tag = "5")]
    parent_uuid: Option<u64>,
    #[prost(message, optional, tag = "8")]
    counter: Option<CounterDescriptor>,
    #[prost(int32, optional, tag = "11")]
    child_ordering: Option<i32>,
    #[prost(int32, optional, tag = "12")]
    sibling_order_rank: Option<i32>,
}

/// The `child_ordering` by `sibling_order_rank`.
const EXPLICIT_ORDER: i32 = 3;

#[derive(Message)]
struct CounterDescriptor {
    #[prost(string, tag = "6")]
    unit_name: String,
}

#[derive(Message)]
struct TrackEvent {
    #[prost(message, optional, tag = "4")]
    debug_annotation: Option<DebugAnnotation>,
    #[prost(int32, tag = "9")]
    r#type: i32,
    #[prost(uint64, tag = "11")]
    track_uuid: u64,
    #[prost(string, tag = "23")]
    name: String,
    #[prost(int64, optional, tag = "30")]
    counter_value: Option<i64>,
}

/// The values of a `TrackEvent`'s `type`.
enum EventType {
    SliceBegin = 1,
    SliceEnd = 2,
    Instant = 3,
    Counter = 4,
}

#[derive(Message)]
struct DebugAnnotation {
    #[prost(string, tag = "6")]
    string_value: String,
    #[prost(string, tag = "10")]
    name: String,
}

/// One row of the timeline. Rows of one group are shown in order of this number.
#[derive(Clone, Copy)]
pub struct Track(pub u64);

/// Encodes packets. Times are in nanoseconds.
#[derive(Default)]
pub struct Packets {
    pub bytes: Vec<u8>,
}

impl Packets {
    /// Names a row. It is a graph if it has a `unit`, and otherwise holds slices or other rows.
    pub fn describe(&mut self, track: Track, parent: Option<Track>, name: String, unit: Option<&str>) {
        let descriptor = TrackDescriptor {
            uuid: track.0,
            name,
            parent_uuid: parent.map(|parent| parent.0),
            counter: unit.map(|unit| CounterDescriptor { unit_name: unit.into() }),
            child_ordering: parent.is_none().then_some(EXPLICIT_ORDER),
            sibling_order_rank: parent.map(|_| track.0 as i32),
        };
        self.push(TracePacket { track_descriptor: Some(descriptor), ..Default::default() });
    }

    /// Begins a slice. Its `detail`, a name and a value, is shown when the slice is selected.
    pub fn begin(&mut self, track: Track, time: u64, name: &str, detail: Option<(&str, String)>) {
        let debug_annotation =
            detail.map(|(name, string_value)| DebugAnnotation { name: name.into(), string_value });
        let event = TrackEvent { name: name.into(), debug_annotation, ..Default::default() };
        self.push_event(track, time, EventType::SliceBegin, event);
    }

    pub fn end(&mut self, track: Track, time: u64) {
        self.push_event(track, time, EventType::SliceEnd, TrackEvent::default());
    }

    pub fn instant(&mut self, track: Track, time: u64, name: String) {
        self.push_event(track, time, EventType::Instant, TrackEvent { name, ..Default::default() });
    }

    /// Gives a graph this value from `time` on.
    pub fn count(&mut self, track: Track, time: u64, value: i64) {
        let event = TrackEvent { counter_value: Some(value), ..Default::default() };
        self.push_event(track, time, EventType::Counter, event);
    }

    fn push_event(&mut self, track: Track, time: u64, kind: EventType, event: TrackEvent) {
        let event = TrackEvent { track_uuid: track.0, r#type: kind as i32, ..event };
        self.push(TracePacket { timestamp: Some(time), track_event: Some(event), ..Default::default() });
    }

    fn push(&mut self, packet: TracePacket) {
        let packet = TracePacket { trusted_packet_sequence_id: 1, ..packet };
        prost::encoding::message::encode(PACKET_FIELD, &packet, &mut self.bytes);
    }
}
