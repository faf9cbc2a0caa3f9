//! The simulator's check that a log can be read again whenever its job stops, and not only where it does stop.

use super::formats::decoder;
use super::frame::FORMAT;
use super::image::Image;
use super::record::Record;

/// What a replay from each checkpoint in the folder gives, the earliest first. A crash may leave any as the first.
#[derive(Default)]
pub struct Audit(Vec<Image>);

impl Audit {
    /// Panics at a record that would make the log count as damaged.
    pub fn follow(&mut self, record: &Record) {
        let (bytes, decode) = (record.encode(Vec::new()), decoder(FORMAT).expect("its own format is known"));
        let (record, rest) = decode(&bytes).expect("a record that is written can be decoded");
        assert!(rest.is_empty(), "a record is decoded to its end");
        if matches!(record, Record::Blank(_)) {
            self.0.clear();
        }
        if record.begins_checkpoint() {
            self.0.push(Image::default());
        }
        assert!(!self.0.is_empty(), "a log begins with a checkpoint");
        for image in &mut self.0 {
            image.replay(&record).unwrap_or_else(|how| panic!("a log was given {how}"));
        }
        if matches!(record, Record::Complete) {
            self.0.drain(..self.0.len() - 1);
        }
    }
}
